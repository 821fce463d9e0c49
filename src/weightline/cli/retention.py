"""The command that sets and lists rules for old tags."""

import sys

from weightline.cli.options import ClusterOption, Flag, JsonOption, parse_duration
from weightline.cli.output import format_seconds, print_json, print_table, printable
from weightline.cli.usage import UsageError
from weightline.client import Client
from weightline.records.names import check_model
from weightline.records.retention import RetentionView
from weightline.records.views import Page


def retain(
    name: str | None = None,
    /,
    *,
    last: int | None = None,
    used_within: str | None = None,
    dry_run: Flag = False,
    off: Flag = False,
    cluster: ClusterOption = None,
    json: JsonOption = False,
) -> None:
    """Keep retiring and purging a name's older tags, in every site. Without options, show the rules.

    It spares any tag that a deployment names or would go back to, or that is pinned or kept.

    Args:
        name: NAME, without a tag.
        last: How many of the latest tags to keep.
        used_within: Also keep those that were saved or used within this time, such as 12h or 7d.
        dry_run: Only say what would go.
        off: Withdraw the rule.
    """
    if name is not None:
        check_model(name)
    is_setting = last is not None or used_within is not None or dry_run
    if (is_setting and (off or last is None)) or (name is None and (is_setting or off)):
        message = "give NAME --last N to set a rule, or NAME --off to withdraw it"
        raise UsageError(message)
    used_within_s = None if used_within is None else parse_duration("--used-within", used_within)
    client = Client.from_file(cluster)
    if name and off:
        rule = client.delete_retention(name)
        return print_json(rule) if json else print(f"All tags of {name} are kept from now on.")
    if name and last is not None:
        rule = client.retain(name, last, used_within_s=used_within_s, dry_run=dry_run)
        if not any(each.version.startswith(f"{name}:") for each in client.versions(files=False)):
            print(f"Note: no version is called {name} yet.", file=sys.stderr)
        return print_json(rule) if json else _show([rule])
    rules = [rule for rule in client.retention() if name in (None, rule.name)]
    return print_json(Page(rules)) if json else _show(rules)


def _show(rules: list[RetentionView]) -> None:
    rows = ((r.name, r.last, r.used_within_s and format_seconds(r.used_within_s)) for r in rules)
    print_table(("NAME", "LAST", "USED WITHIN"), rows, rules)
    fates: dict[str, str] = {}
    for rule in rules:
        fates |= dict.fromkeys(rule.purged, "purged") | dict.fromkeys(rule.due, "due to go")
        fates |= {version: f"stays: {reason}" for version, reason in rule.spared.items()}
        if rule.problem:
            print(f"Note: for {rule.name}, {printable(rule.problem)}.", file=sys.stderr)
    if fates:
        print()
        print_table(("OLDER VERSION", "FATE"), fates.items())
