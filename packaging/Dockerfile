# A node in a container: one static program, run by a user other than root, with its folder on a volume.
# docs/operating.md says how to run it. Build it from the top of the repository:
#
#   docker build -f packaging/Dockerfile -t tidewater .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /image/usr/bin/tidewater ./cmd/tidewater
# Sources and buckets need the certificates, and imports need /tmp.
RUN install -D -m 644 -t /image/etc/ssl/certs /etc/ssl/certs/ca-certificates.crt && install -d -m 1777 /image/tmp && mkdir /folder

# The image must have no /etc/machine-id. All its containers would share that, and one machine could pass for another.
FROM scratch
COPY --from=build /image /
COPY --from=build --chown=65532:65532 /folder /var/lib/tidewater
USER 65532:65532
# An import keeps its notes under HOME, and they must outlast the container.
ENV HOME=/var/lib/tidewater
WORKDIR /var/lib/tidewater
VOLUME /var/lib/tidewater
EXPOSE 7700/tcp 7701/tcp 7701/udp
ENTRYPOINT ["/usr/bin/tidewater"]
CMD ["serve", "--dir", "/var/lib/tidewater"]
