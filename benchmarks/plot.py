"""Plots the timeline scenario of benchmarks.replication, whose output is the standard input."""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import typer

from benchmarks.testbed import SAMPLE_INTERVAL_SECONDS


def plot_timeline(output_path: Path):
    (line,) = (line for line in sys.stdin if line.startswith("timeline:"))
    timeline = json.loads(line.removeprefix("timeline:"))
    indexes, ages = zip(*timeline["ages"], strict=True)
    figure, axes = plt.subplots(figsize=(8, 3), layout="constrained")
    axes.plot([index * SAMPLE_INTERVAL_SECONDS for index in indexes], ages)
    for name, index in timeline["events"].items():
        seconds = index * SAMPLE_INTERVAL_SECONDS
        axes.axvline(seconds, color="gray", linestyle=":")
        axes.text(seconds, 1.02, name, ha="center", transform=axes.get_xaxis_transform())
    axes.set(xlabel="Time (s)", ylabel="Recovery point age (s)", xlim=0, ylim=0)
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(output_path)


if __name__ == "__main__":
    typer.run(plot_timeline)
