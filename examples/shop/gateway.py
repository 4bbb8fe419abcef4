"""The shop's web server. It keeps no state, so run several, and kill any. It takes a buyer's word for her name: a real one has logins."""

import argparse
import logging
import re
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, quote, unquote

import pages
from bank import Bank
from orders import Buyer, Sorry, results_of
from room import Room
from show import FLOOR, FLOOR_SIZE, SECTIONS
from verdict import Unavailable, Verdict

LONGEST_FORM = 4096


class Shop(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, flags: argparse.Namespace) -> None:
        super().__init__(("127.0.0.1", flags.port), Visit)
        self.v, self.bank = Verdict(flags.proxy), Bank(flags.bank)
        self.room = Room(self.v, flags.room, flags.patience * 1000)
        self.hold_ms = flags.hold * 1000

    def front_page(self, buyer: Buyer) -> str:
        place, orders = self.room.visit(buyer.id), buyer.orders()
        table = pages.tag("table", *(pages.order_row(order, state, self.bank.state_of(order.cart)) for order, state in orders))
        if place:
            return pages.line(buyer.name, place, table)
        batch = self.v.batch()
        batch.pool(FLOOR)
        for section in SECTIONS:
            batch.seat_map(section.prefix, section.whole_rows)
        floor, *maps = results_of(batch.run())
        own = {seat for order, state in orders if state in ("held", "pending", "sold") for seat in order.seats}
        return pages.shop(buyer.name, maps, floor.limit - floor.sold - floor.held, own, table)

    def choose(self, buyer: Buyer, form: dict[str, str]) -> None:
        counts = {kind: form.get(kind) or "0" for kind in (*(section.name for section in SECTIONS), "standing")}
        wanted = {kind: int(n) for kind, n in counts.items() if re.fullmatch("[0-9]{1,3}", n)}
        if len(wanted) < len(counts) or not any(wanted.values()) or not re.fullmatch("[0-9a-f]{16}", form.get("form_id", "")):
            raise Sorry("Say how many tickets you want.")
        if self.room.visit(buyer.id):
            raise Sorry("It is not your turn.")
        buyer.choose(form["form_id"], wanted, self.hold_ms)


class Visit(BaseHTTPRequestHandler):
    server: Shop
    timeout = 30

    def do_GET(self) -> None:
        try:
            if self.path == "/office":
                self.respond(200, pages.office(self.server.bank.payments()))
            elif self.path != "/":
                self.respond(404, pages.notice("There is no such page."))
            else:
                buyer = self.buyer()
                self.respond(200, self.server.front_page(buyer) if buyer else pages.welcome())
        except Unavailable as e:
            self.plead(e)

    def do_POST(self) -> None:
        try:
            self.respond(303, "", Location="/", **self.act(self.read_form()))
        except Sorry as e:
            self.respond(409, pages.notice(str(e)))
        except Unavailable as e:
            self.plead(e)

    def act(self, form: dict[str, str]) -> dict[str, str]:
        """Returns further headers."""
        buyer, cart = self.buyer(), form.get("cart", "")
        if self.path == "/enter":
            return {"Set-Cookie": f"buyer={quote(form.get('name', '').strip()[:60], safe='')}; HttpOnly; SameSite=Lax"}
        if not buyer:
            raise Sorry("Give your name first.")
        match self.path:
            case "/choose":
                self.server.choose(buyer, form)
            case "/pay":
                buyer.pay(cart, form.get("card", "")[:20])
            case "/drop":
                buyer.drop(cart)
            case "/refund":
                buyer.refund(cart)
            case "/leave":
                self.server.room.leave(buyer.id)
                return {"Set-Cookie": "buyer=; Max-Age=0"}
            case _:
                raise Sorry("There is no such form.")
        return {}

    def buyer(self) -> Buyer | None:
        cookie = re.search(r"(?:^|; )buyer=([^;]+)", self.headers.get("Cookie", ""))
        return Buyer(self.server.v, unquote(cookie[1])[:60]) if cookie else None

    def read_form(self) -> dict[str, str]:
        length = self.headers.get("Content-Length", "0")
        if not re.fullmatch("[0-9]{1,9}", length) or int(length) > LONGEST_FORM:
            raise Sorry("That form is too long.")
        body = self.rfile.read(int(length))
        if len(body) < int(length):
            raise Sorry("That form is incomplete.")
        return dict(parse_qsl(body.decode(errors="replace")))

    def plead(self, problem: Unavailable) -> None:
        logging.warning("no answer from Verdict: %s", problem)
        self.respond(503, pages.notice("We cannot tell yet whether that has worked. Reload this page: nothing is bought twice."))

    def respond(self, status: int, page: str, **headers: str) -> None:
        body = page.encode()
        headers |= {
            "Content-Type": "text/html; charset=utf-8", "Content-Length": str(len(body)), "Cache-Control": "no-store",
            "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'",
        }
        with suppress(ConnectionError):  # she has gone
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, *_: Any) -> None:
        """Logs no requests."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("proxy", help="the proxy's URL")
    parser.add_argument("bank", help="the file of payments")
    parser.add_argument("--port", type=int, default=8080, help="on 127.0.0.1")
    parser.add_argument("--room", type=int, default=2, help="how many visitors may shop at once")
    parser.add_argument("--patience", type=int, default=120, help="seconds without a page, after which a visitor has gone")
    parser.add_argument("--hold", type=int, default=600, help="seconds for which tickets are held")
    shop = Shop(parser.parse_args())
    while not (outcome := shop.v.set_pool_limit(FLOOR, FLOOR_SIZE)).won:
        logging.warning("waiting for the cluster: %s", outcome)
    print(f"The shop is open: http://127.0.0.1:{shop.server_port}/", flush=True)
    shop.serve_forever()


if __name__ == "__main__":
    main()
