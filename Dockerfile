# docker build -t picket .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go build -trimpath -o /out/ ./cmd/picket

# Picket is built with cgo, so it needs a C library. The shell is for sending it SIGHUP.
FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/picket /usr/local/bin/
RUN useradd --uid 10001 --create-home --home-dir /data picket
USER 10001
WORKDIR /data
ENTRYPOINT ["picket"]
