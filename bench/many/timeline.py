"""Adds up any seconds of any parts' timelines, from the histograms that picket bench keeps for each."""
import base64
import collections
import struct
import zlib
from dataclasses import dataclass, field
from typing import Any, Iterable, Iterator

HALF_BUCKET = 128  # for a histogram of two significant digits


def decode(histogram: str) -> Iterator[tuple[int, int]]:
    """Yields the places and counts of a histogram in HdrHistogram's compressed form."""
    content = zlib.decompress(base64.b64decode(histogram)[8:])
    length, _, digits = struct.unpack_from(">iii", content, 4)
    if digits != 2:
        raise ValueError(f"a histogram has {digits} digits, not 2")
    place = number = shift = 0
    for byte in content[40:40 + length]:
        number |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            if number & 1:  # a negative number is a run of empty places
                place += (number + 1) >> 1
            else:
                yield place, number >> 1
                place += 1
            number = shift = 0


@dataclass
class Latencies:
    counts: collections.Counter[int] = field(default_factory=collections.Counter)
    failed: int = 0

    def ms(self, share: float) -> float:
        """Returns a quantile, rounded up by at most 0.8%."""
        left = share * self.counts.total()
        for place in sorted(place for place, count in self.counts.items() if count):
            left -= self.counts[place]
            if left <= 0:
                doublings = max(place // HALF_BUCKET - 1, 0)
                return (((place - doublings * HALF_BUCKET + 1) << doublings) - 1) / 1000
        return float("nan")

    def row(self) -> list[float]:
        return [self.counts.total(), *map(self.ms, (0.5, 0.99, 0.999, 1)), self.failed]


@dataclass
class Span:
    """What some parts saw in some seconds."""
    latencies: dict[str, Latencies] = field(default_factory=lambda: {"reads": Latencies(), "writes": Latencies()})
    errors: collections.Counter[str] = field(default_factory=collections.Counter)


def seconds(results: list[dict[str, Any]]) -> list[Span]:
    """Returns a span for each second of the parts together."""
    spans = []
    for intervals in zip(*(result["timeline"] for result in results)):
        spans.append(span := Span())
        for interval in intervals:
            span.errors.update(interval.get("errors", {}))
            for kind, latencies in span.latencies.items():
                latencies.failed += interval[kind]["failed"]
                if interval[kind]["count"]:
                    latencies.counts.update(dict(decode(interval[kind]["histogram"])))
    return spans


def total(spans: Iterable[Span]) -> Span:
    together = Span()
    for span in spans:
        together.errors.update(span.errors)
        for kind, latencies in together.latencies.items():
            latencies.counts.update(span.latencies[kind].counts)
            latencies.failed += span.latencies[kind].failed
    return together
