package com.tallyhoe.verdict;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Chooses a command's connection. Replies come in order, so a command that waits holds up all behind it.
 * Each group therefore has a connection.
 */
record Places(int groups) {
    /** The place of a command that may block, and so needs a connection to itself. */
    static final int ALONE = -1;

    private static final int SLOTS = 16384;
    private static final int CART_LISTS = 16; // the tags of the carts' records

    /** Counts the elements of "groups" in the reply to TOPOLOGY. None of them has a string with a bracket. */
    static Places of(String topology) {
        int groups = 0, depth = 0;
        for (int at = topology.indexOf('[', topology.indexOf("\"groups\":")) + 1; depth >= 0; at++) {
            char c = topology.charAt(at);
            if (c == '{' && depth == 0) groups++;
            if (c == '{' || c == '[') depth++;
            if (c == '}' || c == ']') depth--;
        }
        return new Places(groups);
    }

    int of(Command command) {
        int at = command.start();
        String name = command.name(at);
        if (name.equals("CHANGES") || name.startsWith("XREAD")) return ALONE;
        // The waits of one connection run side by side, so a slow one delays only the replies of others.
        if (name.equals("CART") && command.name(at + 1).equals("WAIT")) return groups + listOf(command.word(at + 2));
        return slotOf(keyOf(command)) * groups / SLOTS;
    }

    /** Returns a command's first key. */
    static byte[] keyOf(Command command) {
        int at = command.start();
        return switch (command.name(at)) {
            case "CART" -> ("{carts:" + listOf(command.word(at + 2)) + "}").getBytes(ISO_8859_1);
            case "EVAL", "EVALSHA", "SCANV", "BLMPOP", "BZMPOP" -> command.word(at + 3);
            case "MSETEX", "XGROUP", "BITOP", "LMPOP", "ZMPOP" -> command.word(at + 2);
            case "TXN" -> command.word(at + (command.name(at + 1).equals("THEN") ? 3 : 2));
            case "XREADGROUP" -> {
                for (at += 4; !command.name(at).matches("STREAMS|"); ) at++;
                yield command.word(at + 1);
            }
            default -> command.word(at + 1);
        };
    }

    private static int listOf(byte[] cart) {
        int list = 0;
        for (byte b : cart) list = (list + (b & 0xff)) % CART_LISTS;
        return list;
    }

    static int slotOf(byte[] key) {
        String text = new String(key, ISO_8859_1);
        int open = text.indexOf('{'), close = text.indexOf('}', open + 1);
        boolean tagged = open >= 0 && close > open + 1;
        int crc = 0; // CRC-16/XMODEM, as in Redis
        for (int i = tagged ? open + 1 : 0; i < (tagged ? close : key.length); i++) {
            crc ^= (key[i] & 0xff) << 8;
            for (int bit = 0; bit < 8; bit++) crc = (crc << 1 ^ ((crc & 0x8000) == 0 ? 0 : 0x1021)) & 0xffff;
        }
        return crc % SLOTS;
    }
}
