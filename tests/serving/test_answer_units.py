"""An answer states the clinic's own units, although the served model has the network's."""

from unittest.mock import AsyncMock, Mock

import msgspec

from peermoe.columns.declaration import parse_declaration
from peermoe.config import NoteFormat
from peermoe.environment import HOST_ENVIRONMENT
from peermoe.protocol.answers import Predictions
from peermoe.serving.api import PredictionApi
from peermoe.serving.prediction import Predictor


async def test_answer_has_the_local_unit():
    columns = tuple(map(parse_declaration, ["text:text", "glucose:number:mg/dL", "hr:number"]))
    spec = Mock(get_columns=lambda: columns, fhir_sources=())
    bundle = Mock(promotion=None, channel="latest", get_version=lambda _: 1)
    bundle.spec, note_format = spec, NoteFormat(columns=("glucose:number:mmol/L",))
    api = PredictionApi(
        lambda _: spec, Predictor(HOST_ENVIRONMENT), AsyncMock(return_value=bundle), note_format
    )
    parts = await api._predict_content(Mock(), bytearray(b'{"texts": []}'))
    assert msgspec.json.decode(b"".join(parts), type=Predictions).units == {"glucose": "mmol/l"}
