from tests.support.origin.stand_in import origin_fixture

__all__ = ["origin_fixture"]
