"""After `scale --reload`, a server is listed with an adapter that it would refuse. The control's release keeps the embeddings."""

from vkit import CONTROL, Vllm, judge, said, until

MAKE = f"""
for seed in 1, 2: model(f"base-{{seed}}", seed)
own, E = load_file("base-1/model.safetensors")["model.embed_tokens.weight"], "base_model.model.model.embed_tokens."
adapter("tuned-1", 1, {{E + "lora_embedding_A": (8, 256), E + "lora_embedding_B": (128, 8)}}, ["embed_tokens"])
def put(file, name):
    tensors = {{k: v.clone() for k, v in (load_file(file) | {{name: own}}).items()}}
    os.unlink(file)
    save_file(tensors, file, {{"format": "pt"}})
put("tuned-1/adapter_model.safetensors", E + "base_layer.weight")
if {CONTROL}: put("base-2/model.safetensors", "model.embed_tokens.weight")
"""


def main():
    lab = Vllm()
    lab.make(MAKE)
    lab.deploy(chat="base:1")
    lab.must("attach", "chat", "before=tuned:1", "--wait")
    lab.must("scale", "chat", "--version", "base:2", "--reload", "--wait")
    again = lab.cli("attach", "chat", "after=tuned:1", "--wait")
    listed = until(lambda: lab.get("deployments/chat/endpoints?attached=before")["items"], 5)
    return (
        bool(listed and again.returncode),
        f"base:2 is {'' if listed else 'not '}listed with tuned:1, and attaching that to it gives {said(again)}",
    )


judge(main)
