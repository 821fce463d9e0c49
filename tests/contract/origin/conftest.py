from tests.support.origin.stand_in import origin_fixture, whole_reads_fixture

__all__ = ["origin_fixture", "whole_reads_fixture"]
