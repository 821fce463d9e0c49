"""Which machine a start goes to: the rules that it must pass, and then the soonest to be ready."""
