"""The shop's pages. All are made with `tag`, which escapes any string that it has not made itself."""

import html
import secrets
from pathlib import Path

from bank import GOOD_CARD, Payment
from orders import Order
from show import FLOOR, FLOOR_PRICE, LIMIT, SECTIONS, Section


class Html(str):
    """Markup, as opposed to text."""


STYLE = Html(Path(__file__).with_name("style.css").read_text())
STATES = {
    "held": "Held for you", "expired": "The hold has run out", "pending": "Pending",
    "sold": "Yours", "void": "Not bought", "refunded": "Given back",
}


def tag(element: str, /, *content: object, **attributes: object) -> Html:
    """An attribute's name has _ for -, and may end with one, as in class_."""
    start = element + "".join(f' {key.rstrip("_").replace("_", "-")}="{html.escape(str(value))}"' for key, value in attributes.items())
    inner = "".join(part if isinstance(part, Html) else html.escape(str(part)) for part in content)
    return Html(f"<{start}>" if element in ("input", "meta") else f"<{start}>{inner}</{element}>")


def page(*content: object, reload_s: int = 0) -> str:
    reload = tag("meta", http_equiv="refresh", content=reload_s) if reload_s else ""
    head = tag("head", tag("title", "The gig"), tag("meta", name="viewport", content="width=device-width"), reload, tag("style", STYLE))
    header = tag("header", tag("h1", tag("a", "The gig", href="/")), tag("a", "Box office", href="/office"))
    return "<!doctype html>" + tag("html", head, tag("body", header, *content), lang="en")


def form(action: str, *content: object, **hidden: object) -> Html:
    return tag("form", *(tag("input", type="hidden", name=key, value=value) for key, value in hidden.items()), *content, method="post", action=action)


def welcome() -> str:
    return page(form("/enter", tag("label", "Your name", tag("input", name="name", required="", maxlength=60)), tag("button", "Join the line")))


def notice(text: str) -> str:
    return page(tag("p", text, class_="notice"), tag("a", "Back to the shop", href="/"))


def line(name: str, place: int, orders: Html) -> str:
    where = tag("p", "You are number ", tag("b", place, id="place"), " in line. Keep this page open.", class_="notice")
    return page(greeting(name), where, orders, reload_s=3)


def shop(name: str, maps: list[bytes], standing: int, own: set[str], orders: Html) -> str:
    prices = {section.name: section.price for section in SECTIONS} | {"standing": FLOOR_PRICE}
    fields = (tag("label", f"{kind.title()}, €{price}", tag("input", name=kind, type="number", value=0, min=0, max=LIMIT)) for kind, price in prices.items())
    choice = form("/choose", *fields, tag("button", "Hold the best seats"), form_id=secrets.token_hex(8))
    sections = (seat_map(section, bits, own) for section, bits in zip(SECTIONS, maps))
    return page(greeting(name), tag("div", f"Stage, and standing room for {standing} more", class_="stage"), *sections, choice, orders)


def greeting(name: str) -> Html:
    return form("/leave", tag("span", "Hello, ", tag("b", name), "."), tag("button", "Leave", class_="quiet"))


def seat_map(section: Section, bits: bytes, own: set[str]) -> Html:
    seats = [f"{row}:{n}" for row in section.rows for n in range(1, section.width + 1)]
    taken = [bits[i // 8] >> (7 - i % 8) & 1 for i in range(len(seats))]
    kinds = ["free" if not bit else "own" if section.prefix + seat in own else "taken" for seat, bit in zip(seats, taken)]
    grid = tag("div", *(tag("i", title=seat, class_=kind) for seat, kind in zip(seats, kinds)), class_="map", style=f"--width: {section.width}")
    return tag("section", tag("h2", f"{section.name.title()}: {kinds.count('free')} free"), grid)


def order_row(order: Order, state: str, payment: str | None) -> Html:
    tickets = [seat.partition("}:")[2].replace(":", "") for seat in order.seats]
    if FLOOR in order.units:
        tickets.append(f"{order.units[FLOOR]} standing")
    actions = []
    if state in ("held", "pending"):
        cards = tag("select", tag("option", "A good card", value=GOOD_CARD), tag("option", "A card that is declined", value="bad"), name="card")
        actions = [form("/pay", cards, tag("button", "Pay"), cart=order.cart), form("/drop", tag("button", "Drop", class_="quiet"), cart=order.cart)]
    elif state == "sold":
        actions = [form("/refund", tag("button", "Give back", class_="quiet"), cart=order.cart)]
    status = STATES[state] + (f", card {payment}" if payment else "")
    return tag("tr", tag("td", ", ".join(tickets)), tag("td", f"€{order.price}"), tag("td", status), tag("td", *actions), id=order.cart, class_=state)


def office(payments: list[Payment]) -> str:
    total = sum(payment.price for payment in payments if payment.state == "charged")
    rows = (tag("tr", tag("td", p.buyer), tag("td", f"€{p.price}"), tag("td", p.state), id=p.cart) for p in payments)
    return page(tag("h2", f"Takings: €{total}"), tag("table", *rows), reload_s=3)
