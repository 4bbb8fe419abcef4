apiVersion: v2
name: verdict
description: A replicated key-value store that tells every write what happened to it
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.29.0-0" # for sidecars
