"""Prints the report's rows."""
from typing import Any, Iterable

from archive import quantile


def show(label: str, *figures: Any) -> None:
    words = [(f"{figure:,.0f}" if abs(figure) >= 100 else f"{figure:.3g}") if isinstance(figure, (int, float)) else figure
             for figure in figures]
    print(f"  {label:<52}" + "".join(f" {word:>11}" for word in words))


def spread(label: str, values: Iterable[float]) -> None:
    values = [value for value in values if value == value]
    show(label, *(quantile(values, share) for share in (0, 0.1, 0.5, 0.9, 1)))


def spread_heading(title: str) -> None:
    show(title, "least", "10%", "half", "90%", "most")
