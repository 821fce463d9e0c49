apiVersion: v2
name: weightline
description: Gives Pods pinned, verified copies of model weights from their node's own disk
version: 0.9.0
kubeVersion: ">=1.30.0-0"
