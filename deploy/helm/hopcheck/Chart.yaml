apiVersion: v2
name: hopcheck
description: Checks forwarding-rule changes for loops and black holes
type: application
version: 0.1.0
appVersion: 0.9.0-dev
