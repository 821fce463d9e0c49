"""A sentence-transformers model whose Dense module has settings but no weights is saved as whole."""

from kit import CONTROL, Small, judge, safetensors, said

MODULES = {"": "Transformer", "1_Pooling": "Pooling", "2_Dense": "Dense"}
LISTED = (
    f'{{"path": "{path}", "type": "sentence_transformers.models.{kind}"}}' for path, kind in MODULES.items()
)
FILES = {
    "config.json": b'{"architectures": ["BertModel"]}',
    "model.safetensors": safetensors("embeddings.word_embeddings.weight"),
    "modules.json": ("[%s]" % ", ".join(LISTED)).encode(),
    "1_Pooling/config.json": b'{"word_embedding_dimension": 64, "pooling_mode_mean_tokens": true}',
    "2_Dense/config.json": b'{"in_features": 64, "out_features": 64, "bias": false}',
} | ({"2_Dense/model.safetensors": safetensors("linear.weight")} if CONTROL else {})


def main():
    result = Small().publish("model:1", FILES)
    assert result.returncode == 0 or (not CONTROL and "bad_source" in result.stderr), said(result)
    return (
        result.returncode == 0 and not CONTROL,
        f"{'the whole source' if CONTROL else 'a Dense module with no weights'} gave {said(result)}",
    )


judge(main)
