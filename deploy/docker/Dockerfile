# Build from the repository's root: docker build -f deploy/docker/Dockerfile -t dutyd .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags="-s -w" -o /dutyd ./cmd/dutyd

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /dutyd /usr/local/bin/dutyd
ENV DUTYD_CONFIG=/etc/dutyd/dutyd.yaml
ENTRYPOINT ["/usr/local/bin/dutyd"]
CMD ["run"]
