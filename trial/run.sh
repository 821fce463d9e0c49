# Each of three runs times a third of the variants.
n=$(cat trial/n 2>/dev/null || echo 0); echo $((n+1)) > trial/n
sets=("none all pin" "turn turn,flush pin,w64" "queue queue,flush queue,flush,w64")
for v in ${sets[$((n%3))]}; do echo -n "$v: "; V=$v PYTHONPATH=$PWD/trial timeout 60 .venv/bin/python -m bench.agent.many_versions --runs 1 2>&1 | tail -1; done
