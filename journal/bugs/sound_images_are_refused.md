# An image was refused if its model's files were links to another folder

**Found by.** A model that tested the sources of `publish`.

**How it showed.** A hard link, a symbolic link, or a Hugging Face cache in the image gave "is not a file".

**Cause.** Only the model's folder was unpacked, so as to spare the temporary disk.

**Fix.** The names of all files are kept. A layer that a link leads into is read again, for the linked files alone.

**Test.** The two tests of links in an image, in `tests/publish`.

**Cost.** Such a layer is downloaded twice. Links to folders are still refused. The finder's layer from `umoci insert` was not looked into.

**Scripts.** `sound_images_are_refused`.
