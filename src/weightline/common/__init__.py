"""What every process needs, whatever its role: configuration, logs, threads, small files and chunk hashes."""
