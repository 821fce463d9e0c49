"""How nodes identify and talk to each other."""
