# docker build -f packaging/Dockerfile -t stratus .
# docs/deployment.md and docs/kubernetes.md say how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
# Cargo reads every member of the workspace, also those that it does not build.
COPY testing testing
RUN --mount=type=cache,target=/source/target \
    cargo build --release --locked -p stratus && strip -o /stratus target/release/stratus

FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends curl libcap2-bin \
    && rm -rf /var/lib/apt/lists/* \
    && groupadd --system --gid 179 stratus && useradd --system --uid 179 --gid 179 stratus \
    && install -d -m 700 -o stratus -g stratus /var/lib/stratus /run/stratus
COPY --from=build /stratus /usr/bin/stratus
# A process that is not root gets a container's capabilities only through its file.
RUN setcap cap_net_raw=ep /usr/bin/stratus
COPY packaging/kubernetes/stratus-pod /usr/bin/
# Kubernetes can tell only from a number that this is not root.
USER 179:179
VOLUME /var/lib/stratus
ENTRYPOINT ["stratus"]
