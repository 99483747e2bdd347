"""The shared code of the scripts that lumen-tests/open-bugs/run and lumen-experiments/races/run start."""
