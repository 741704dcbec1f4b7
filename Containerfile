# One image for every role. docs/integration.md has the commands.
FROM python:3.11 AS build
# With "[neural]", the image also runs the neural model.
ARG EXTRAS=""
COPY pyproject.toml hatch_build.py README.md LICENSE /source/
COPY scripts/build_kernels.py /source/scripts/
COPY src /source/src
RUN python -m venv /opt/peermoe && /opt/peermoe/bin/pip install --no-cache-dir "/source${EXTRAS}"

FROM python:3.11-slim
RUN useradd --uid 10001 --create-home --home-dir /var/lib/peermoe peermoe
COPY --from=build /opt/peermoe /opt/peermoe
USER peermoe
WORKDIR /var/lib/peermoe
VOLUME /var/lib/peermoe
ENTRYPOINT ["/opt/peermoe/bin/peermoe"]
CMD ["clinic", "run", "--config", "clinic/clinic.toml"]
