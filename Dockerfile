# docker build --tag freshdex .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p freshdex && strip --strip-debug target/release/freshdex

FROM debian:bookworm-slim
# curl runs the readiness probe of deploy/kubernetes.yaml.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner 10001 --group 10001 /var/cache/freshdex
COPY --from=build /source/target/release/freshdex /usr/local/bin/
USER 10001:10001
ENV FRESHDEX_LISTEN=0.0.0.0:9200 FRESHDEX_PEER_LISTEN=0.0.0.0:9300 FRESHDEX_CACHE_DIR=/var/cache/freshdex/tables
VOLUME /var/cache/freshdex
EXPOSE 9200 9300
ENTRYPOINT ["freshdex"]
CMD ["node"]
