name: dutyd
services:
  dutyd:
    image: dutyd
    pull_policy: build
    build:
      context: ../..
      dockerfile: deploy/docker/Dockerfile
    restart: unless-stopped
    # The API stays on the host's loopback address, beside the signer and the beacon node.
    network_mode: host
    environment:
      # This overrides time-sources in dutyd.yaml; an empty value does not. Docker's default seccomp profile allows adjtimex.
      DUTYD_TIME_SOURCES: ${DUTYD_TIME_SOURCES-}
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ulimits:
      nofile: 65536
      # dutyd locks its memory only without a limit, or with CAP_IPC_LOCK. Otherwise page cache pressure delays wake-ups and queries by seconds.
      memlock: -1
    # A beacon node is busiest at the times when duties are due. The default is 1024.
    cpu_shares: 26000
    volumes:
      - /etc/dutyd:/etc/dutyd:ro
      - /var/lib/dutyd:/var/lib/dutyd
      # The rollback marker must outlive the container, or each upgrade is fenced as a reboot is.
      - /run/dutyd:/run/dutyd
    healthcheck:
      test: [CMD, dutyd, status]
