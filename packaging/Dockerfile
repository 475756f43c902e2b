# docker build -f packaging/Dockerfile -t stratus .
# docs/deployment.md says how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --release --locked -p stratus && strip target/release/stratus

FROM debian:bookworm-slim
COPY --from=build /source/target/release/stratus /usr/bin/stratus
# A process that is not root gets a container's capabilities only through its file.
RUN apt-get update && apt-get install -y --no-install-recommends libcap2-bin \
    && rm -rf /var/lib/apt/lists/* \
    && setcap cap_net_raw=ep /usr/bin/stratus \
    && useradd --system --uid 179 stratus \
    && install -d -m 700 -o stratus /var/lib/stratus
USER stratus
VOLUME /var/lib/stratus
ENTRYPOINT ["stratus"]
