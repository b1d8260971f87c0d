# /etc/dutyd/dutyd.yaml, for the systemd unit and the container. Each key is a flag: see docs/configuration.md.
beacon-nodes:
  - http://127.0.0.1:5052
validators: /etc/dutyd/validators
data-dir: /var/lib/dutyd
runtime-dir: /run/dutyd
# Proposals wait for the time daemon's error bound instead of 500 ms: see docs/clock.md.
time-sources: kernel
