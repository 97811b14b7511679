# From the repository's root: docker build -f deploy/container/Dockerfile -t hopcheck .
FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked -p hopcheck

FROM debian:bookworm-slim
# The agent reads a router with these.
RUN apt-get update && apt-get install -y --no-install-recommends ethtool iproute2 iptables nftables \
    && rm -rf /var/lib/apt/lists/*
RUN useradd --system --uid 7000 hopcheck && install -d -o hopcheck /var/lib/hopcheck
COPY --from=build /src/target/release/hopcheck /usr/local/bin/
USER hopcheck
ENV HOPCHECK_CONFIG=/etc/hopcheck/cluster.toml
VOLUME /var/lib/hopcheck
ENTRYPOINT ["hopcheck"]
CMD ["node"]
