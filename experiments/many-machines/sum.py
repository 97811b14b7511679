"""Adds up the machines' output: sum.py SECONDS_PER_ROW FILE..."""

import json
import math
import sys
from collections import Counter, defaultdict


def percentile(histogram: Counter[str], sent: int, share: float) -> str:
    """In milliseconds. An unanswered change counts as an endless wait."""
    passed = 0
    for bucket in sorted(histogram, key=int):
        passed += histogram[bucket]
        if passed >= share * sent:
            return f"{math.exp(int(bucket) / 100) / 1000:.1f}"
    return "never"


def main() -> None:
    width = int(sys.argv[1])
    rows = defaultdict(list)
    for path in sys.argv[2:]:
        with open(path) as lines:
            for second, part in map(json.loads, lines):
                rows[second // width * width].append(part)
    for second, parts in sorted(rows.items()):
        sent, wrong = (sum(part[key] for part in parts) for key in ("sent", "wrong"))
        waits: Counter[str] = Counter()
        acks: Counter[str] = Counter()
        for part in parts:
            waits.update(part["waits"])
            acks.update(part["acks"])
        print(
            f"from {second} s: {sent} sent, {sent - waits.total()} unanswered, {wrong} wrong;",
            f"p50 {percentile(waits, sent, 0.5)}, p99 {percentile(waits, sent, 0.99)};",
            f"acknowledged p99 {percentile(acks, sent, 0.99)};",
            f"longest broad {max(part['longest_broad_us'] for part in parts) / 1000:.0f}",
        )


main()
