from types import SimpleNamespace

from weightline.cli import catalog


def test_status_is_not_taken_from_a_controller_that_is_catching_up(monkeypatch, capsys):
    replicas = [
        SimpleNamespace(name=name, state=state, leaving=False, api="")
        for name, state in (("c0", "catching_up"), ("c1", "voting"), ("c2", "voting"))
    ]

    def view_of(own):
        shared = {"replicas": replicas, "revision": 7, "generation": 1, "notices": ()}
        return SimpleNamespace(controller=own.name, open=own.state == "voting", **shared)

    client = SimpleNamespace(catalog=lambda: view_of(replicas[0]), ask_each=lambda asked: map(view_of, asked))
    monkeypatch.setattr(catalog, "_connect", lambda _: client)
    catalog.status()
    assert "the catalog is open" in capsys.readouterr().out
