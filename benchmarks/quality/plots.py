"""Learning curves by round and by bytes."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from benchmarks.quality import tables
from benchmarks.quality.runs import CLINIC_COUNT, GENERATORS

_CURVES = {
    "peermoe": tables.PRODUCT,
    "peermoe, no splitting": tables.UNSPLIT,
    "FedAvg, personal offsets": tables.FEDAVG,
    "FedMoE-DA": tables.FEDMOE_DA,
}
_LEVELS = {
    "Pooled logistic regression": (tables.LOGISTIC, "--"),
    "The same per true group": (tables.ORACLE, ":"),
}


def plot_curves(results: tables.Tables, path: Path, by_bytes: bool) -> None:
    figure = Figure(figsize=(10, 7), layout="constrained")
    for row, generator in zip(figure.subplots(2, 2), GENERATORS, strict=True):
        for axes, scenario in zip(row, ("skew", "conflict"), strict=True):
            for title, method in _CURVES.items():
                for (result,) in results.read_results([method], generator, scenario, CLINIC_COUNT)[:1]:
                    rounds, accuracies, peer_bytes, server_bytes = np.array(result["curve"]).T
                    positions = (peer_bytes + server_bytes) / 1e9 if by_bytes else rounds
                    # The wider line stays visible where the run without splitting coincides with it.
                    line_width = 4 if method == tables.PRODUCT else 1.2
                    axes.plot(positions, accuracies, marker=".", linewidth=line_width, label=title)
            for title, (method, style) in _LEVELS.items():
                for (result,) in results.read_results([method], generator, scenario, CLINIC_COUNT)[:1]:
                    axes.axhline(result["accuracy"], color="black", linestyle=style, linewidth=1, label=title)
            axes.set(title=f"{scenario}, {generator} generator", ylabel="Mean per-clinic accuracy, %")
            axes.set(
                xlabel="GB on all links" if by_bytes else "Round", xscale="log" if by_bytes else "linear"
            )
            axes.grid(alpha=0.3)
    figure.legend(*figure.axes[1].get_legend_handles_labels(), loc="outside lower center", ncols=3)
    figure.savefig(path, dpi=80)
