"""The shared code of the scripts that lumen-experiments/races/run starts."""
