"""The workload format, its generators and the summary of a run."""
