"""Names the common slips behind a syntax error in a JSON or TOML file."""

import unicodedata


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
