# An image's earlier weights were saved if a layer replaced them through a link

**Found by** a model that tested the product as a user.

**How it showed.** With `/data` a link to `/models`, a layer replaced or deleted `/data/model.safetensors`. `umoci unpack` followed the link, and `publish` saved the old file.

**Cause.** An entry under a link was refused only if its own path was in the model's folder.

**Fix.** It is also refused if the link leads there, or to a folder above, since runtimes differ on the result.

**Test.** `test_a_layer_may_not_reach_the_model_through_a_link` in `tests/contract/publish/test_images.py`.

**Cost.** None.

**Scripts.** `link_into_the_models_folder_saves_old_weights`.
