"""With this directory on PYTHONPATH, a node records its frames, and a clinic its clear shared updates."""

import os
import pickle
import runpy
from pathlib import Path

from peermoe.clinic.shared_updates import SharedUpdates

runpy.run_path(str(Path(__file__).parents[1] / "frame_capture" / "sitecustomize.py"))
# The test recomputes each sum, with its dither.
runpy.run_path(str(Path(__file__).parents[2] / "simulation" / "fixed_noise" / "sitecustomize.py"))
_offer_update = SharedUpdates.offer_update


def capture_and_offer_update(self, round_number, unmasking_keys, base_version, base, update):
    path = Path(os.environ["FRAME_CAPTURE_DIRECTORY"], f"{round_number}.{self._context.name}.update")
    path.write_bytes(pickle.dumps((dict(base), update)))
    return _offer_update(self, round_number, unmasking_keys, base_version, base, update)


SharedUpdates.offer_update = capture_and_offer_update
