# From the repository root: docker build -f deploy/Dockerfile -t forestamp .
FROM golang:1.26-trixie AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
# With .git, from which the binary gets its version.
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /forestamp ./cmd/forestamp

# The preStop hook of kubernetes/region.yaml needs a shell.
FROM debian:trixie-slim
COPY --from=build /forestamp /usr/local/bin/forestamp
# The slim image has no root certificates, which S3 over HTTPS needs.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
RUN install -d -o 7400 -g 7400 /var/lib/forestamp
USER 7400:7400
EXPOSE 7400 7500 7600
ENTRYPOINT ["forestamp"]
