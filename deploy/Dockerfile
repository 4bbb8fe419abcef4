# From the repository's root: docker build -f deploy/Dockerfile -t verdict .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/verdict ./cmd/verdict && mkdir -p /out/var/lib/verdict

FROM scratch
COPY --from=build /out/verdict /usr/local/bin/verdict
COPY --from=build --chown=65532:65532 /out/var /var
USER 65532:65532
ENV VERDICT_DATA=/var/lib/verdict
VOLUME /var/lib/verdict
EXPOSE 7400 7500 7600
ENTRYPOINT ["/usr/local/bin/verdict"]
CMD ["serve", "--config", "/etc/verdict/verdict.toml"]
