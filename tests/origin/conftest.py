from tests.support.origin import origin_fixture

__all__ = ["origin_fixture"]
