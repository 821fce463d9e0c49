"""vLLM's sharded state of a pipeline is saved although a middle stage is missing, and is never divided."""

from kit import CONTROL, Small, judge, safetensors, said


def files(ranks):
    """vLLM 0.32 writes the first form for a pipeline, and the second for tensor parallelism alone."""

    def name(rank):
        return f"model-rank-{rank}" if CONTROL else f"model-pp-{rank // 2}-tp-{rank % 2}"

    weights = {
        f"{name(rank)}-part-0.safetensors": safetensors(
            f"model.layers.{0 if CONTROL else rank // 2}.mlp.weight"
        )
        for rank in ranks
    }
    return weights | {
        "config.json": b'{"architectures": ["LlamaForCausalLM"], "num_attention_heads": 32, "num_hidden_layers": 4}'
    }


def main():
    lab = Small()
    whole = lab.publish("whole:1", files(range(8)), "--machines", 4)
    assert whole.returncode == 0, said(whole)
    is_divided = bool(lab.get("versions/whole:1").get("parts"))
    is_saved = lab.publish("broken:1", files((0, 1, 4, 5, 6, 7)), "--machines", 4).returncode == 0
    seen = f"the state without its second stage was {'saved' if is_saved else 'refused'}; the whole one was {'' if is_divided else 'not '}divided"
    return is_saved or not is_divided, seen


judge(main)
