"""`peermoe serve`: the prediction API on an exported model, without a network."""

from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer

from peermoe.cli import options
from peermoe.config import ApiConfig, ApiTlsConfig, ClinicConfig, NoteFormat, load_config, resolve_factory
from peermoe.enrolment.config_file import check_config
from peermoe.enrolment.founding import write_api_token
from peermoe.errors import InputError
from peermoe.http_api.confirmed_tokens import ConfirmedTokenStore
from peermoe.runtime.exit_codes import run_and_exit
from peermoe.serving.offline import OfflineServer

_DEFAULT_API: Final = ApiConfig(port=7411, token_file=Path("api.token"))


def serve_model(
    model_file: Annotated[Path, typer.Option(help="A file from `peermoe export`.")],
    config: Annotated[
        Path | None,
        typer.Option(help="A stopped clinic's configuration, whose port, token and factory are then used."),
    ] = None,
    port: Annotated[
        int | None,
        typer.Option(
            "--port", "--api-port", min=1, max=65535, help="On loopback.", show_default=str(_DEFAULT_API.port)
        ),
    ] = None,
    token_file: Annotated[
        Path | None,
        typer.Option(
            help="Created with a new token if it is missing.", show_default=str(_DEFAULT_API.token_file)
        ),
    ] = None,
    factory: Annotated[str | None, typer.Option(help="A custom model's factory.")] = None,
    encoder: options.EncoderOption = None,
    column: options.LocalColumnOption = None,
    listen: Annotated[
        str | None, typer.Option(help="HOST:PORT of an HTTPS listener for other machines.")
    ] = None,
    tls_certificate: Annotated[Path | None, typer.Option(help="The PEM certificate of --listen.")] = None,
    tls_key: Annotated[Path | None, typer.Option(help="The PEM key of --listen.")] = None,
) -> None:
    """Answer POST /v1/predict from an exported model, until SIGTERM or SIGINT."""
    clinic = load_config(config, ClinicConfig) if config else None
    api = clinic.api if clinic else _DEFAULT_API
    api = msgspec.structs.replace(
        api, port=port or api.port, token_file=(token_file or api.token_file).absolute()
    )
    if listen and tls_certificate and tls_key:
        tls = ApiTlsConfig(listen_address=listen, certificate_file=tls_certificate, key_file=tls_key)
        check_config(tls)
        api = msgspec.structs.replace(api, tls=tls)
    elif listen or tls_certificate or tls_key:
        raise InputError("--listen, --tls-certificate and --tls-key must be given together")
    factory = resolve_factory(factory, Path.cwd()) if factory else clinic.model_factory if clinic else None
    notes = clinic.notes if clinic else NoteFormat()
    server = OfflineServer(
        model_file,
        factory,
        encoder or (clinic.encoder_directory if clinic else None),
        notes,
        clinic.vocabulary if clinic else None,
        column or (),
    )
    if clinic and (api.port == clinic.api.port or (api.tls and api.tls == clinic.api.tls)):
        server.adopt_renumbered_promotion(clinic.state_directory)
        server.check_bounds(clinic.state_directory, clinic.credentials.key_file)
    if not api.token_file.exists():
        write_api_token(api.token_file)
    tokens = (
        ConfirmedTokenStore(api.token_file, clinic.state_directory) if clinic and not token_file else None
    )
    run_and_exit(lambda: server.serve_until_stopped(api, tokens))
