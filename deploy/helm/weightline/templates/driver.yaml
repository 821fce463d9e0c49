apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: weightline
spec:
  attachRequired: false
  podInfoOnMount: true
  # Otherwise the kubelet would try to change the owner of pinned files.
  fsGroupPolicy: None
  # This cannot change on an object that exists, and that of release 0.8.0 has only Ephemeral.
  {{- $installed := lookup "storage.k8s.io/v1" "CSIDriver" "" "weightline" }}
  volumeLifecycleModes: {{ dig "spec" "volumeLifecycleModes" (list "Ephemeral" "Persistent") $installed | toJson }}
