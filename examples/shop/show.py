"""The show that is on sale, and its keys."""

from typing import NamedTuple


class Section(NamedTuple):
    name: str
    price: int  # in euros
    rows: str  # a letter for each, from the best to the worst
    width: int

    @property
    def prefix(self) -> str:
        return f"{{gig:{self.name}}}:"  # a tag for each section spreads the show over groups

    @property
    def whole_rows(self) -> list[str]:
        return [f"{row}:1-{self.width}" for row in self.rows]

    @property
    def best_first(self) -> list[str]:
        """Names the middle of each row before the whole of it."""
        edge = self.width // 4
        return [part for row in self.rows for part in (f"{row}:{edge + 1}-{self.width - edge}", f"{row}:1-{self.width}")]


SECTIONS = [Section("stalls", 80, "ABCDEFGHIJ", 32), Section("balcony", 50, "KLMNOP", 40)]
FLOOR, FLOOR_PRICE, FLOOR_SIZE = "{gig:floor}", 30, 500  # a pool of standing tickets
LIMIT = 6  # tickets for each buyer
