"""Puts many defects into one build: combine_defects.py PATCH...

Run it in a copy of the source tree. Each function that a patch changes gets the patched body as a branch, which it
takes if the environment variable FRESHDEX_DEFECT names that patch. Prints the patches that need a build of their own.
"""

import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

# Relies on rustfmt: a body ends at the first closing brace with the indentation of its signature.
FUNCTION_PATTERN = re.compile(
    r"^(?P<signature>(?P<indent> *)(?:pub(?:\([\w ]+\))? )?(?:async )?fn [^{}]*?\{\n)"
    r"(?P<body>.*?)^(?P=indent)\}$",
    re.MULTILINE | re.DOTALL,
)


def apply_patch(patch_path: Path) -> dict[Path, str]:
    """Returns the patched text of each file, and changes none."""
    paths = [Path(name) for name in re.findall(r"^\+\+\+ b/(\S+)", patch_path.read_text(), re.MULTILINE)]
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["cp", "--parents", *paths, directory], check=True)
        subprocess.run(["patch", "--quiet", "--strip=1", "--input", patch_path], cwd=directory, check=True)
        return {path: Path(directory, path).read_text() for path in paths}


def find_changed_bodies(original_text: str, patched_text: str) -> dict[int, str] | None:
    """Returns the patched bodies by their original offset, or None if branches cannot express the change."""
    if FUNCTION_PATTERN.sub(r"\g<signature>", original_text) != FUNCTION_PATTERN.sub(r"\g<signature>", patched_text):
        return None
    bodies = {}
    for original, patched in zip(*map(FUNCTION_PATTERN.finditer, (original_text, patched_text)), strict=True):
        if original["body"] != patched["body"]:
            # Two bodies would give an opaque return type two different types.
            if "-> impl" in original["signature"]:
                return None
            bodies[original.start("body")] = patched["body"]
    return bodies


def format_branch(name: str, body: str) -> str:
    condition = f'std::env::var("FRESHDEX_DEFECT").is_ok_and(|name| name == "{name}")'
    flag = f"static IS_ACTIVE: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {condition});"
    return f"if {{ {flag} *IS_ACTIVE }} {{ return {{\n{body}}}; }}\n"


def main() -> None:
    branches: dict[Path, list[tuple[int, str]]] = defaultdict(list)
    for patch_path in map(Path, sys.argv[1:]):
        changes = {path: find_changed_bodies(path.read_text(), text) for path, text in apply_patch(patch_path).items()}
        if None in changes.values():
            print(patch_path)
            continue
        for path, bodies in changes.items():
            branches[path] += [
                (offset, format_branch(patch_path.stem, body)) for offset, body in (bodies or {}).items()
            ]
    for path, insertions in branches.items():
        text = path.read_text()
        for offset, branch in sorted(insertions, reverse=True):
            text = text[:offset] + branch + text[offset:]
        path.write_text(text)


if __name__ == "__main__":
    main()
