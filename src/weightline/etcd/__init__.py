"""How the catalog is kept in etcd: the connection, keys and values, large commits and backups."""
