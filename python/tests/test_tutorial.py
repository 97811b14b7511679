"""The README's and the tutorial's commands print what those pages show."""

import os
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import HOPCHECK, PATIENCE_S, ROOT, free_ports


def commands(page: str) -> list[tuple[str, str]]:
    """Each command in the page's console blocks, with the output that is shown for it."""
    blocks = re.findall(r"```console\n(.*?)```", page, re.DOTALL)
    return re.findall(r"^\$ (.*)\n((?:(?!\$ ).*\n)*)", "".join(blocks), re.MULTILINE)


def headlines(output: str) -> list[str]:
    """Leaves out durations, and indented lines, since any true witness may be given."""
    lines = re.sub(r"in [0-9.]+ s", "", output).splitlines()
    return [line for line in lines if not line.startswith(" ")]


@pytest.mark.parametrize("name", ["README.md", "docs/tutorial.md"])
def test_commands_print_what_is_shown(name: str, tmp_path: Path) -> None:
    port = free_ports()
    page = (ROOT / name).read_text().replace("/tmp/hopcheck-tutorial", f"{tmp_path}/cluster")
    page = re.sub(r"\b700([01])\b", lambda found: str(port + int(found[1])), page)
    (tmp_path / "hopcheck").symlink_to(Path(HOPCHECK).resolve())
    env = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    folder = ROOT
    assert commands(page)
    with ExitStack() as stack:
        for command, shown in commands(page):
            first, *rest = command.split()
            printed = ""
            if first == "cd":
                folder /= rest[0]
            elif first == "export":
                variable, value = rest[0].split("=")
                env[variable] = value
            elif command.endswith("&"):
                up = subprocess.Popen(
                    [first, *rest[:-1]], cwd=folder, env=env, stdout=subprocess.PIPE, text=True
                )
                stack.enter_context(up)
                stack.callback(up.terminate)
                assert up.stdout is not None
                printed = up.stdout.readline()
            else:
                shell = ["sh", "-c", f"({command}) 2>&1; true"]
                printed = subprocess.check_output(
                    shell, cwd=folder, env=env, text=True, timeout=PATIENCE_S
                )
            assert headlines(printed) == headlines(shown), command
