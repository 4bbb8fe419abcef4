# For deploy/release, which sets the variables.
name: verdict
version: ${VERSION}
arch: ${ARCH}
section: database
maintainer: The Verdict project
homepage: https://github.com/tallyhoe/verdict
description: Replicated key-value store that tells every write what happened to it
depends: [passwd]
contents:
  - {src: "${BINARY}", dst: /usr/bin/verdict, expand: true}
  - {src: deploy/verdict.service, dst: /usr/lib/systemd/system/verdict.service}
  - {src: deploy/verdict-proxy.service, dst: /usr/lib/systemd/system/verdict-proxy.service}
  - {src: deploy/verdict-archive.service, dst: /usr/lib/systemd/system/verdict-archive.service}
  - {src: deploy/verdict.toml, dst: /etc/verdict/verdict.toml, type: config|noreplace}
  - {src: deploy/alerts.yml, dst: /usr/share/verdict/alerts.yml}
  - {src: deploy/dashboard.json, dst: /usr/share/verdict/dashboard.json}
  - {src: LICENSE, dst: /usr/share/doc/verdict/copyright}
  - {src: CHANGELOG.md, dst: /usr/share/doc/verdict/CHANGELOG.md}
scripts:
  postinstall: deploy/deb/postinstall.sh
