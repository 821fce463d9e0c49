from tests.support.origin.purges import either_way_fixture
from tests.support.origin.stand_in import either_listing_fixture, origin_fixture, whole_reads_fixture

__all__ = ["either_listing_fixture", "either_way_fixture", "origin_fixture", "whole_reads_fixture"]
