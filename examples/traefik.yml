# Traefik takes its routes from `weightline bridge`. See docs/guides/bridge.md.
entryPoints:
  web: {address: "127.0.0.1:8000"}
providers:
  http: {endpoint: "http://127.0.0.1:7420/traefik", pollInterval: 1s}
  providersThrottleDuration: 100ms
global: {checkNewVersion: false, sendAnonymousUsage: false}
