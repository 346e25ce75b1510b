# The Debian package that deploy/release builds, in the folder of a release's files. It enables and restarts nothing,
# since nodes must be restarted one at a time.
name: lacuna
arch: ${GOARCH}
version: ${VERSION}
version_schema: none
section: net
umask: 0o022
maintainer: The Lacuna authors
description: A replicated archive of monitoring history whose answers say how complete they are
contents:
  - {src: lacuna, dst: /usr/bin/lacuna}
  - {src: deploy/*.service, dst: /usr/lib/systemd/system/}
  - {src: deploy/*.timer, dst: /usr/lib/systemd/system/}
  - {src: '*.md', dst: /usr/share/doc/lacuna/}
  - {src: docs, dst: /usr/share/doc/lacuna/docs, type: tree}
  - {src: deploy, dst: /usr/share/doc/lacuna/deploy, type: tree}
  - {dst: /etc/lacuna, type: dir}
