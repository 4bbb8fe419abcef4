"""The payment worker: worker.py PROXY_URL BANK_FILE. Run several, and kill any: an entry stays in the outbox until it is dealt with."""

import asyncio
import json
import logging
import sys
from contextlib import suppress
from operator import itemgetter
from typing import Any

from bank import Bank
from verdict import AsyncVerdict, Committed, Unavailable

GROUP = "payments"
CONSUMER = "worker"  # all share the name, since an entry is taken over by its age
TAKE_OVER_MS = 3000


async def settle(v: AsyncVerdict, bank: Bank, cart: str, result: str) -> None:
    """Does what a cart's result asks for. It may be called twice for one result, and for "refunded" before "sold"."""
    if result == "torn":
        logging.error("an operator must settle the cart %s: see docs/lost-majority.md", cart)
    if result not in ("sold", "refunded"):
        return
    data = await v.cart_data(cart)
    try:
        buyer, price, card = itemgetter("buyer", "price", "card")(json.loads(data or ""))
    except (ValueError, TypeError, KeyError):  # another program's cart
        return
    if result == "refunded":
        await asyncio.to_thread(bank.pay_back, cart, buyer, price)
    elif not await asyncio.to_thread(bank.charge, cart, buyer, price, card):
        if await v.refund_cart(cart) == "pending":
            raise Unavailable("the refund is pending")


async def write(v: AsyncVerdict, *command: str | int) -> Any:
    """Returns a write's result, or else None after a pause. Entries whose reply is lost are taken over later."""
    outcome = await v.write(*command)
    if isinstance(outcome, Committed) and not outcome.error:
        return outcome.result
    logging.warning("%s: %s", command[0], outcome)
    await asyncio.sleep(1)
    return None


async def work(v: AsyncVerdict, bank: Bank, outbox: str) -> None:
    left = None
    while True:
        if left is None:  # at the start, and after any failure; the result is an error if the group is there
            await v.write("XGROUP", "CREATE", outbox, GROUP, 0, "MKSTREAM")
        left = await write(v, "XAUTOCLAIM", outbox, GROUP, CONSUMER, TAKE_OVER_MS, 0)
        new = await write(v, "XREADGROUP", "GROUP", GROUP, CONSUMER, "COUNT", 100, "BLOCK", 1000, "STREAMS", outbox, ">")
        for entry, (_, cart, _, result) in (left[1] if left else []) + (new[0][1] if new else []):
            with suppress(Unavailable):
                await settle(v, bank, cart, result)
                await write(v, "XACK", outbox, GROUP, entry)


async def main(url: str, bank: Bank) -> None:
    async with AsyncVerdict(url) as v:
        await asyncio.gather(*(work(v, bank, f"{{carts:{n}}}:outbox") for n in range(16)))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], Bank(sys.argv[2])))
