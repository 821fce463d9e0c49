"""The replicated catalog, kept in etcd."""
