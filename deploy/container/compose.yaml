# One machine's nodes of ../cluster.toml. On the first machine: NUMBER=1 docker compose up -d
# The fourth and fifth have a log node alone: NUMBER=4 docker compose up -d log
x-node: &node
  image: hopcheck
  network_mode: host
  restart: always
  ulimits:
    nofile: 262144
  volumes:
    - /etc/hopcheck:/etc/hopcheck:ro
    - data:/var/lib/hopcheck

services:
  log:
    <<: *node
    environment:
      HOPCHECK_NODE: log${NUMBER:?set NUMBER to one of 1 to 5}
  verifier:
    <<: *node
    environment:
      HOPCHECK_NODE: verifier${NUMBER}
  gateway:
    <<: *node
    environment:
      HOPCHECK_NODE: gateway${NUMBER}

volumes:
  data:
