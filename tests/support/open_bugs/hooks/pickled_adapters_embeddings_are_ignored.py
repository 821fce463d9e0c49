"""An adapter in PEFT's `.bin` form with retrained embeddings is attached without them. The control is in safetensors."""

from vkit import CONTROL, Vllm, judge, said

MAKE = f"""
model("base-1", 1)
own, E = load_file("base-1/model.safetensors")["model.embed_tokens.weight"], "base_model.model.model.embed_tokens."
for name, table in ("plain-1", own), ("tuned-1", 20 * torch.randn_like(own)):
    adapter(name, 1, {{E + "lora_embedding_A": (8, 256), E + "lora_embedding_B": (128, 8)}}, ["embed_tokens"])
    file = name + "/adapter_model.safetensors"
    tensors = {{k: v.clone() for k, v in (load_file(file) | {{E + "base_layer.weight": table}}).items()}}
    os.unlink(file)
    save_file(tensors, file) if {CONTROL} else torch.save(tensors, name + "/adapter_model.bin")
"""


def main():
    lab = Vllm()
    lab.make(MAKE)
    lab.deploy(chat="base:1")
    lab.must("attach", "chat", "plain=plain:1", "--wait")
    if (attached := lab.cli("attach", "chat", "tuned=tuned:1", "--wait")).returncode:
        return False, f"the adapter was refused: {said(attached)}"
    plain, tuned = (lab.complete("chat", name, 16) for name in ("plain", "tuned"))
    return (
        plain == tuned,
        f"the adapter is attached, and its 16 tokens {'are exactly' if plain == tuned else 'differ from'} those of one without its embeddings",
    )


judge(main)
