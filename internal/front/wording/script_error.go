package wording

import (
	"slices"
	"strings"

	"github.com/tallyhoe/verdict/internal/model/refusal"
)

// A script chooses the text of its errors, and clients act on an error's text: they take it for a verdict, send a whole
// pipeline again, or go to another address. So a text on which any of them would act is marked on its way out.
// The group keeps it as the script wrote it, and so this is no part of the log's format.

const scriptMark = "ERR script: "

// reservedStarts are prefixes and not words, since rueidis and others take ASKING for ASK.
var reservedStarts = append(ownCodes(),
	"MOVED", "ASK", "REDIRECT", "TRYAGAIN", "CLUSTERDOWN", "MASTERDOWN", "LOADING", "READONLY", "NOREPLICAS",
	"ERR max number of clients", "ERR invalid password", "ERR Client sent AUTH", "ERR AUTH", // lost connections, to redis-py or go-redis
	"Connection is closed", // to ioredis's cluster client
)

// ownCodes returns those of the server's codes that a command cannot give as its own failure.
func ownCodes() (codes []string) {
	for _, r := range refusal.All {
		if !slices.Contains([]string{"ERR", "WRONGTYPE", "BADCART", "TORN"}, r.Code) { // old gateways' carts are scripts
			codes = append(codes, r.Code)
		}
	}
	return codes
}

// reservedAnywhere spoils what ioredis and go-redis look for in the whole of a text.
var reservedAnywhere = strings.NewReplacer("NOSCRIPT", "noscript", "-READONLY", "-readonly")

// shownError returns the text to send for an error that a script may have worded.
func shownError(text string) string {
	shown := reservedAnywhere.Replace(text)
	if shown != text || slices.ContainsFunc(reservedStarts, func(start string) bool { return strings.HasPrefix(text, start) }) {
		return scriptMark + shown
	}
	return text
}
