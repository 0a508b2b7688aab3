# The agent's image. From the root of the checkout:
#
#   docker build -f crates/agent/deploy/Dockerfile -t graywire-agent .
FROM rust:1.93-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --profile wheel --package graywire-cli --bin graywire

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends iproute2 && rm -r /var/lib/apt/lists
COPY --from=build /source/target/wheel/graywire /usr/local/bin/graywire
ENTRYPOINT ["graywire", "agent"]
