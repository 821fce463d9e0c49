"""The part of CSI v1, and of the kubelet's plugin registration, that a driver of inline volumes needs.

The messages are described here with the field numbers of those specifications, so no compiler is needed.
Protocol Buffers skips the fields that are left out.
"""

from collections.abc import Awaitable, Callable
from typing import Any

import grpc
from google.protobuf import descriptor_pb2, message_factory

POD_NAME = "csi.storage.k8s.io/pod.name"
POD_NAMESPACE = "csi.storage.k8s.io/pod.namespace"
POD_UID = "csi.storage.k8s.io/pod.uid"

_FIELDS: dict[str, dict[str, tuple[int, str]]] = {
    "Empty": {},
    "PluginInfo": {
        "type": (1, "string"),
        "name": (2, "string"),
        "endpoint": (3, "string"),
        "supported_versions": (4, "strings"),
    },
    "RegistrationStatus": {"plugin_registered": (1, "bool"), "error": (2, "string")},
    "DriverInfo": {"name": (1, "string"), "vendor_version": (2, "string")},
    "Topology": {"segments": (1, "map")},
    "NodeInfo": {"node_id": (1, "string"), "accessible_topology": (3, "Topology")},
    "Publish": {"volume_id": (1, "string"), "target_path": (4, "string"), "volume_context": (8, "map")},
    "Unpublish": {"volume_id": (1, "string"), "target_path": (2, "string")},
}

_METHODS = {
    "GetInfo": ("pluginregistration.Registration", "Empty", "PluginInfo"),
    "NotifyRegistrationStatus": ("pluginregistration.Registration", "RegistrationStatus", "Empty"),
    "GetPluginInfo": ("csi.v1.Identity", "Empty", "DriverInfo"),
    "GetPluginCapabilities": ("csi.v1.Identity", "Empty", "Empty"),
    "Probe": ("csi.v1.Identity", "Empty", "Empty"),
    "NodeGetInfo": ("csi.v1.Node", "Empty", "NodeInfo"),
    "NodeGetCapabilities": ("csi.v1.Node", "Empty", "Empty"),
    "NodePublishVolume": ("csi.v1.Node", "Publish", "Empty"),
    "NodeUnpublishVolume": ("csi.v1.Node", "Unpublish", "Empty"),
}
"""Each method's service, request and reply."""

Handler = Callable[[Any, "grpc.aio.ServicerContext[Any, Any]"], Awaitable[dict[str, Any]]]
"""Takes a request, and returns the fields of the reply."""


def _build_messages() -> dict[str, Any]:
    field = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="weightline_csi.proto", package="csi", syntax="proto3")
    for name, fields in _FIELDS.items():
        message = file.message_type.add(name=name)
        for field_name, (number, kind) in fields.items():
            label = field.LABEL_REPEATED if kind in ("strings", "map") else field.LABEL_OPTIONAL
            added = message.field.add(name=field_name, number=number, label=label, type=field.TYPE_STRING)
            if kind == "bool":
                added.type = field.TYPE_BOOL
            elif kind == "map":
                entry = message.nested_type.add(name=f"{field_name.title().replace('_', '')}Entry")
                entry.options.map_entry = True
                for position, part in enumerate(("key", "value"), 1):
                    entry.field.add(name=part, number=position, type=field.TYPE_STRING)
                added.type, added.type_name = field.TYPE_MESSAGE, f".csi.{name}.{entry.name}"
            elif kind in _FIELDS:
                added.type, added.type_name = field.TYPE_MESSAGE, f".csi.{kind}"
    built = message_factory.GetMessages([file])
    return {name: built[f"csi.{name}"] for name in _FIELDS}


_MESSAGES = _build_messages()


def serve(server: grpc.aio.Server, handlers: dict[str, Handler]) -> None:
    """A method that has no handler gets an empty reply."""
    for method, (service, request, reply) in _METHODS.items():
        handler: Any = grpc.unary_unary_rpc_method_handler(
            handlers.get(method, _nothing), _MESSAGES[request].FromString, _encoder(reply)
        )
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(service, {method: handler})])


def stub(channel: Any, method: str) -> Any:
    """The kubelet's side, on a blocking or an asyncio channel: it takes the request's fields as a dict."""
    service, request, reply = _METHODS[method]
    return channel.unary_unary(f"/{service}/{method}", _encoder(request), _MESSAGES[reply].FromString)


def _encoder(name: str) -> Callable[[dict[str, Any] | None], bytes]:
    return lambda fields: _MESSAGES[name](**(fields or {})).SerializeToString()


async def _nothing(request: Any, context: Any) -> dict[str, Any]:
    return {}
