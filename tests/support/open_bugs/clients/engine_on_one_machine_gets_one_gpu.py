"""A TensorRT-LLM checkpoint of four ranks is published for one machine. --control publishes it for two."""

from kit import CONTROL, Lab, run, safetensors, write


def main():
    with Lab("--machines", 1, "--controllers", 1) as lab:
        files = {"config.json": {"mapping": {"world_size": 4}}} | {
            f"rank{n}.safetensors": safetensors("a") for n in range(4)
        }
        saved = lab.json(
            "publish", "m:1", write(lab.root / "model", files), "--machines", 2 if CONTROL else 1
        )
        return saved["gpus"] * saved[
            "machines"
        ] != 4, f"4 ranks get {saved['gpus']} GPUs on each of {saved['machines']} machines"


run(main)
