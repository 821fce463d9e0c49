from tests.support.origin.purges import either_way_fixture
from tests.support.origin.stand_in import origin_fixture, whole_reads_fixture

__all__ = ["either_way_fixture", "origin_fixture", "whole_reads_fixture"]
