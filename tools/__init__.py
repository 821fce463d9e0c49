"""Programs for working on Weightline. They are no part of the package."""
