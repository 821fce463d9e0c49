# Images were not read as a container runtime reads them

**Found by.** Models that read public reports and compared the product with others' specifications.

**How it showed.** A ModelCar made by olot was saved as its tar archives, or with replaced weights. A folder that a later layer
had made a link gave the old weights. A layer with a bad header lost all later files.

**Cause.** A layer with a title was taken for a plain file. Entries above the model's folder were skipped. Python's tarfile takes
a bad header after the first for the archive's end.

**Fix.** A manifest whose config has `rootfs.diff_ids` is an image, whatever the titles. Layers are applied to a tree, with the
entries on the way to the folder, and links are followed name by name. Only zeros may follow the last header. Also refused now: an
index with two images for one platform, a tar or gzip archive named as weights, and weights cut inside their first eight bytes.

**Test.** `tests/contract/publish/test_images.py`, and the last test of `tests/publish`.

**Cost.** One more request for an image with titled layers. A model's folder that is a link is refused, and the message names its
target.

**Scripts.** `modelcar_layers_saved_as_tar`, `image_folder_replaced_by_link`, `damaged_layer_loses_files`.
