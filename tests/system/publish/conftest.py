from tests.support.origin.stand_in import origin_fixture
from tests.support.publish.images import images
from tests.support.publish.publishing import bucket, s3

__all__ = ["bucket", "images", "origin_fixture", "s3"]
