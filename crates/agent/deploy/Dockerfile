# The agent's image. From the root of the checkout:
#
#   docker build -f crates/agent/deploy/Dockerfile -t graywire-agent .
FROM rust:1.93-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --profile wheel --package graywire-cli --bin graywire

FROM debian:bookworm-slim
COPY --from=build /source/target/wheel/graywire /usr/local/bin/graywire
ENTRYPOINT ["graywire", "agent"]
