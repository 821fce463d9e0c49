from tests.support.catalog import replicas_fixture

__all__ = ["replicas_fixture"]
