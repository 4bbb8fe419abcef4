#!/bin/sh
# Starts and restarts nothing: nodes must be restarted one at a time, after 'verdict can-stop'.
set -e
for account in verdict verdict-proxy verdict-archive; do
	getent passwd $account >/dev/null || useradd --system --user-group --shell /usr/sbin/nologin $account
done
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi
