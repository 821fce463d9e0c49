"""What is where: machines, versions, copies and fetches, indexed so that no start needs a scan."""
