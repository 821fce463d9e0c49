from tests.support.catalog.replicas import replicas_fixture

__all__ = ["replicas_fixture"]
