"""A small PyTorch model server, for `first_token`. It needs torch, transformers and accelerate.

python torch_server.py make FOLDER DEVICE LAYERS     writes a Llama of 7B width with random weights
python torch_server.py serve FOLDER DEVICE PORT      answers each GET with the next token of a fixed prompt
"""

import sys
from http.server import BaseHTTPRequestHandler, HTTPServer

import torch
from transformers import AutoModelForCausalLM, LlamaConfig


def make(folder: str, device: str, layers: int) -> None:
    torch.manual_seed(1)
    with torch.device(device):
        model = AutoModelForCausalLM.from_config(LlamaConfig(num_hidden_layers=layers), dtype=torch.bfloat16)
    model.save_pretrained(folder, max_shard_size="2GB")


def serve(folder: str, device: str, port: int) -> None:
    model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.bfloat16, device_map=device)
    prompt = torch.arange(100, 132, device=device)[None]

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with torch.inference_mode():
                token = model(prompt).logits[0, -1].argmax().item()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"%d" % token)

    server = HTTPServer(("127.0.0.1", port), Handler)
    print("ready", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    {"make": make, "serve": serve}[sys.argv[1]](sys.argv[2], sys.argv[3], int(sys.argv[4]))
