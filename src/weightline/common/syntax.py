"""Names the common slips behind a syntax error in a JSON or TOML file."""

import re
import unicodedata


def slip_in_toml(text: str, error: Exception) -> str:
    """As `slip_at`. Before Python 3.14, tomllib gives the position only in its message."""
    if not (found := re.search(r"at line (\d+), column (\d+)", str(error))):
        return ""
    earlier_lines = text.split("\n")[: int(found[1]) - 1]
    return slip_at(text, sum(len(line) + 1 for line in earlier_lines) + int(found[2]) - 1)


def slip_at(text: str, position: int) -> str:
    """A hint to add to the parser's message, or nothing. It quotes no text, since that may be a secret."""
    before, rest = text[:position].rstrip(), text[position:]
    if not text.strip():
        return "; the file is empty"
    if rest.startswith("```"):
        return "; remove the Markdown fence"
    if rest.startswith(("//", "/*", "#")):
        return "; this format has no comments of that kind"
    if rest.startswith(",") or (rest.startswith(("}", "]")) and before.endswith(",")):
        return "; remove the extra comma"
    if rest and not rest[0].isascii():
        return f"; replace the {unicodedata.name(rest[0], 'unusual character').lower()} with plain ASCII"
    return ""
