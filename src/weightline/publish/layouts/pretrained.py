"""What `save_pretrained` writes: a model of transformers, an adapter of PEFT, a pipeline of diffusers."""

import posixpath
import re
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

from weightline.publish.formats import is_description, is_weights
from weightline.publish.formats.base import ERROR_PAGE, FAILURE, NO_VALUES, SHORT_TEXT
from weightline.publish.layouts.base import Finding, Listing, Verdict, beside
from weightline.records.names import shown

ADAPTERS = _PEFT, _LORA = "PEFT adapter", "LoRA adapter"
_WEIGHTS = [f"{stem}.safetensors" for stem in ("model", "diffusion_pytorch_model", "consolidated")]
_WEIGHTS += ["pytorch_model.bin", "diffusion_pytorch_model.bin", "tf_model.h5", "flax_model.msgpack"]
_OF_INPUTS = re.compile(r"tokenizer|processor|scheduler|extractor", re.IGNORECASE)
"""In the name of a class or a file that needs no weights."""
_OF_A_WHOLE_MODEL = re.compile(r"(^|/)(generation_config\.json|\.gitattributes)$")
"""A model's save or a whole download brings these before the weights, and a tokenizer's never does."""
_OPTIONAL = ("safety_checker", "feature_extractor")
SETTINGS = (
    "config.json",
    "adapter_config.json",
    "model_index.json",
    "tokenizer.json",
    "tokenizer_config.json",
    *("vocab.json", "tekken.json", "added_tokens.json", "special_tokens_map.json", "chat_template.json"),
    *("generation_config.json", "preprocessor_config.json", "processor_config.json", "params.json"),
    *("video_preprocessor_config.json", "scheduler_config.json", "quantize_config.json"),
    *("hf_quant_config.json", "modules.json", "sentence_bert_config.json", "mlc-chat-config.json"),
    *("config_sentence_transformers.json", "ndarray-cache.json", "tensor-cache.json"),
)
VOCABULARY = re.compile(
    r"(^|/)((tokenizer|spiece|sentencepiece\.bpe)\.model|vocab\.txt|[^/]+\.tiktoken"
    r"|(?P<may_be_empty>merges\.txt|chat_template\.jinja))$"
)
"""A tokenizer's files that are not JSON."""
_COMMON_NAMES = ("config.json", "params.json", "tokenizer.json", "vocab.json", "modules.json")
"""Other programs use these names too, and their settings may have comments."""
_KEY = re.compile(
    rb'"(architectures|model_type|world_size|peft_type|_class_name|added_tokens|n_layers)"\s*:'
    rb'|"sentence_transformers\.|\A\s*\{\s*("([^"\\]|\\.)++"\s*:\s*\d+\s*,\s*){100}'
)
"""It shows that a file of such a name is one of these libraries'. The last is how a vocabulary begins."""
_OF_AN_ADAPTER = re.compile(
    r"adapter|lora|-of-\d|^(pytorch_)?model\.|^consolidated|\.(gguf|onnx)$", re.IGNORECASE
)
"""In the name of its own weights, or of a model that it was merged into."""
_HEAD = re.compile(r"(^|[._])(head|score|classifier|pooler|qa_outputs)[._]")
_NO_CONTENT = re.compile(rb"[\s\0]*\Z")
_ERROR_IN_JSON = re.compile(rb'\s*\{\s*("errors?"\s*:\s*["\[{]|"(message|detail)"\s*:\s*"[^"]*"\s*\}\s*\Z)')
_ONE_LINE = re.compile(rb"\s*[A-Za-z\d][^{}\n\0]{0,300}\s*\Z")
_SERVERS_ERROR = "holds a server's error, not settings"


class _Model(msgspec.Struct):
    architectures: list[str] | None = None


class _Adapter(msgspec.Struct):
    peft_type: str


def read_damaged_settings(listing: Listing) -> Iterator[Verdict]:
    """No loader could read them, and they would hide the layout that they state."""
    has_model = any(header.is_checked for header in listing.headers.values())
    has_weights = any(map(is_weights, listing.sizes))
    for path, text in listing.texts.items():
        if has_model and (found := VOCABULARY.search(path)):
            if _is_an_error(text) or _ERROR_IN_JSON.match(text):
                yield Verdict("settings", path, findings=(Finding(path, _SERVERS_ERROR),))
            elif _NO_CONTENT.match(text) and not found["may_be_empty"]:
                yield Verdict("settings", path, findings=(Finding(path, "is empty"),))
        if posixpath.basename(path) not in SETTINGS:
            continue
        try:
            # This builds nothing, which counts for a tokenizer of 30 MB.
            msgspec.json.decode(text, type=msgspec.Raw)
        except (msgspec.DecodeError, RecursionError) as error:
            is_like_json = text.lstrip().startswith((b"{", b"["))
            is_cut = is_like_json and "truncated" in str(error)
            is_theirs = _KEY.search(text) or (is_like_json and posixpath.basename(path) not in _COMMON_NAMES)
            is_invalid = is_theirs and listing.parse(path, object) is None
            is_lost = _NO_CONTENT.match(text) or _is_an_error(text)
            if not (is_invalid or (has_weights and is_cut) or (has_model and is_lost)):
                continue
            problem = "is cut short, or is not valid JSON"
        else:
            if not (has_model and _ERROR_IN_JSON.match(text)):
                continue
            problem = _SERVERS_ERROR
        yield Verdict("settings", path, findings=(Finding(path, problem),))


def _is_an_error(text: bytes) -> bool:
    return bool(ERROR_PAGE.match(text) or (_ONE_LINE.match(text) and FAILURE.search(text)))


def read_texts(listing: Listing) -> Iterator[Verdict]:
    """Whatever a text says, it cannot be the weights of a model that its neighbours show to be real."""
    real = [path for path, header in listing.headers.items() if header.is_checked]
    real += (
        path for path, model in listing.documents("config.json", _Model) if model and model.architectures
    )
    real += (path for path, adapter in listing.documents("adapter_config.json", _Adapter) if adapter)
    folders = set(map(posixpath.dirname, real))
    for path, header in listing.headers.items():
        if header.is_text and not header.doubt and posixpath.dirname(path) in folders:
            yield Verdict("file", path, findings=(Finding(path, SHORT_TEXT),))


def read_models(listing: Listing) -> Iterator[Verdict]:
    """A tokenizer is often saved with its model's config.json, so those alone show no lack of weights."""
    paths = [*listing.sizes, *listing.left_out]
    is_tokenizer = any(map(_OF_INPUTS.search, paths)) and not any(map(_OF_A_WHOLE_MODEL.search, paths))
    is_bare = all(map(is_description, paths)) and not is_tokenizer
    for path, model in listing.documents("config.json", _Model):
        weights = [beside(path, name) for name in _WEIGHTS]
        if present := [file for file in weights if file in listing.sizes]:
            yield _of_weights("model", listing, path, present)
        elif is_bare and model and model.architectures and listing.selection.would_take(weights[0]):
            finding = Finding(path, f"describes a {shown(model.architectures[0])}, but there are no weights")
            yield Verdict("model", path, findings=(finding,))


def read_adapters(listing: Listing) -> Iterator[Verdict]:
    for path, adapter in listing.documents("adapter_config.json", _Adapter):
        if not adapter:
            continue
        own, weights = _weights_beside(listing, path), beside(path, "adapter_model.safetensors")
        if adapter.peft_type == "LORA" and weights in own and _is_only_a_head(listing, weights):
            yield Verdict(_PEFT, path, findings=(Finding(weights, "holds a head, but no low-rank weights"),))
        elif any(_OF_AN_ADAPTER.search(posixpath.basename(file)) or _has_lora(listing, file) for file in own):
            yield _of_weights(_PEFT, listing, path, own)
        elif listing.selection.would_take(weights):
            yield Verdict(_PEFT, path, findings=(listing.lack(path, "needs its weights,", weights),))
    for path in listing.headers:
        if (
            _is_lora(listing, path)
            and "-of-" not in path
            and beside(path, "adapter_config.json") not in listing.sizes
        ):
            yield Verdict(_LORA, path, (path,))


def _of_weights(layout: str, listing: Listing, path: str, weights: list[str]) -> Verdict:
    hollow = (file for file in weights if file in listing.headers and not listing.headers[file].has_values)
    return Verdict(layout, path, (path, *weights), tuple(Finding(file, NO_VALUES) for file in hollow))


def _tensors(listing: Listing, path: str) -> frozenset[str]:
    return (listing.headers[path].tensors if path in listing.headers else None) or frozenset()


def _is_lora(listing: Listing, path: str) -> bool:
    tensors = _tensors(listing, path)
    return bool(tensors) and all("lora" in name or "alpha" in name for name in tensors)


def _has_lora(listing: Listing, path: str) -> bool:
    return any("lora" in name for name in _tensors(listing, path))


def _is_only_a_head(listing: Listing, path: str) -> bool:
    tensors = _tensors(listing, path)
    return bool(tensors) and all(_HEAD.search(name) and "lora" not in name for name in tensors)


def _weights_beside(listing: Listing, path: str) -> list[str]:
    folder = posixpath.dirname(path)
    return [file for file in listing.under(folder) if is_weights(file) and posixpath.dirname(file) == folder]


def read_pipelines(listing: Listing) -> Iterator[Verdict]:
    for path, index in listing.documents("model_index.json", dict[str, Any]):
        classes = {
            beside(path, name): value[1]
            for name, value in (index or {}).items()
            if isinstance(value, list) and len(value) == 2 and all(isinstance(word, str) for word in value)
        }
        if not classes:
            continue
        models = [folder for folder, kind in classes.items() if not _OF_INPUTS.search(kind)]
        if not any(_has_weights(listing.under(folder)) for folder in models):
            # A single file may hold all the parts.
            others = (not _is_lora(listing, file) for file in _weights_beside(listing, path))
            if any(others) or not listing.selection.would_take(beside(path, "unet/model.safetensors")):
                yield Verdict("diffusers pipeline", path, note="describes weights that are not taken")
                continue
        findings = (_of_part(listing, path, folder, folder in models) for folder in classes)
        files = (file for folder in classes for file in listing.under(folder) if is_weights(file))
        yield Verdict("diffusers pipeline", path, (path, *files), tuple(filter(None, findings)))


def _of_part(listing: Listing, path: str, folder: str, is_model: bool) -> Finding | None:
    """A user may leave a whole part out, and give the pipeline another when it is loaded."""
    if not (files := listing.under(folder)):
        chosen = listing.under(folder, left_out=True) or not listing.selection.wants(f"{folder}/config.json")
        is_optional = chosen or posixpath.basename(folder) in _OPTIONAL
        return None if is_optional else listing.lack(path, "names the part", folder)
    if is_model and f"{folder}/config.json" in files and not _has_weights(files):
        why = (
            "the patterns leave out" if _has_weights(listing.under(folder, left_out=True)) else "are missing"
        )
        return Finding(path, f"names the part {shown(folder)}, whose weights {why}", folder)
    return None


def _has_weights(paths: Iterable[str]) -> bool:
    """In any format."""
    return not all(map(is_description, paths))
