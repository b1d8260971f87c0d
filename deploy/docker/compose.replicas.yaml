# Three replicas and a gateway on one host, for a trial: the host is still a single point of failure. In production, run
# compose.yaml on each replica's host, and only the service "gateway", with the replicas' URLs, on the signer's host.
name: dutyd-replicas

x-dutyd: &dutyd
  image: dutyd
  pull_policy: build
  build:
    context: ../..
    dockerfile: deploy/docker/Dockerfile
  restart: unless-stopped
  network_mode: host
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: {nofile: 65536, memlock: -1}
  cpu_shares: 26000
  healthcheck:
    test: [CMD, dutyd, status]

x-replica: &replica
  <<: *dutyd
  volumes:
    - /etc/dutyd:/etc/dutyd:ro
    - /var/lib/dutyd:/var/lib/dutyd
    - /run/dutyd:/run/dutyd

services:
  replica1:
    <<: *replica
    environment: {DUTYD_LISTEN: "127.0.0.1:3711", DUTYD_DATA_DIR: /var/lib/dutyd/replica1}
  replica2:
    <<: *replica
    environment: {DUTYD_LISTEN: "127.0.0.1:3712", DUTYD_DATA_DIR: /var/lib/dutyd/replica2}
  replica3:
    <<: *replica
    environment: {DUTYD_LISTEN: "127.0.0.1:3713", DUTYD_DATA_DIR: /var/lib/dutyd/replica3}
  gateway:
    <<: *dutyd
    command: [gateway]
    environment:
      DUTYD_LISTEN: "127.0.0.1:3700"
      DUTYD_REPLICAS: ${DUTYD_REPLICAS:-http://127.0.0.1:3711,http://127.0.0.1:3712,http://127.0.0.1:3713}
      DUTYD_REPLICA_TOKEN_FILES: ${DUTYD_REPLICA_TOKEN_FILES-}
    volumes:
      - /etc/dutyd:/etc/dutyd:ro
