from tests.support.images import images
from tests.support.origin import origin_fixture
from tests.support.publishing import bucket, s3

__all__ = ["bucket", "images", "origin_fixture", "s3"]
