# /etc/dutyd/dutyd.yaml, for the systemd unit and the container. Each key is a flag: see docs/configuration.md.
beacon-nodes:
  - http://127.0.0.1:5052
  # Two more, on other hosts and preferably of other clients. Replace these addresses.
  - http://beacon2.example:5052
  - http://beacon3.example:5052
# Name the chain, so that a beacon node of another one is never used:
# network: mainnet
validators: /etc/dutyd/validators
data-dir: /var/lib/dutyd
runtime-dir: /run/dutyd
# Let proposals wait for chrony's or NTPsec's error bound instead of 500 ms. They precede their slot if that daemon follows a
# server that is ahead: see docs/clock.md.
# time-sources: kernel
