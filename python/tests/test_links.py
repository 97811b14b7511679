"""Every link between the repository's pages leads to a file, and to a heading if it names one."""

import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path

from conftest import ROOT

FOLDERS = ["crates", "deploy", "docs", "examples", "experiments", "journal"]


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


@cache
def anchors(page: Path) -> set[str]:
    """A heading's anchor is in lower case, with no punctuation, and hyphens for spaces."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(page: Path) -> Iterator[str]:
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose(page)):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        names_a_heading = anchor and target.suffix == ".md"
        if not target.exists() or (names_a_heading and anchor not in anchors(target)):
            yield link


def test_no_link_is_dead() -> None:
    pages = [*ROOT.glob("*.md"), ROOT / "python/README.md"]
    pages += [page for folder in FOLDERS for page in (ROOT / folder).rglob("*.md")]
    dead = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in dead_links(page)]
    assert dead == []


def test_a_missing_file_or_heading_is_found(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    live = ["#whats-up", "page.md#whats-up", "page.md", "https://example.net/gone"]
    dead = ["gone.md", "page.md#down", "#a-comment"]
    links = " ".join(f"[text]({link})" for link in live + dead)
    page.write_text(f"# What's `up`?\n```sh\n# a comment\n```\n{links}")
    assert list(dead_links(page)) == dead
