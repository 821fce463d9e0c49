apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: weightline
spec:
  attachRequired: false
  podInfoOnMount: true
  # Otherwise the kubelet would try to change the owner of pinned files.
  fsGroupPolicy: None
  volumeLifecycleModes: [Ephemeral]
