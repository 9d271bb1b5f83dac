# Three managers and five nodes on one machine, for trying Picket out. There is no TLS and no password.
#   docker compose -f deploy/compose.yml up --build --detach
#   docker compose -f deploy/compose.yml run --rm picket status
# The status page is at http://127.0.0.1:6902, and `redis-cli -p 7000` reaches n1, which forwards what it must.
# A cluster client follows the names n1 to n5, so it has to run on this file's network.
name: picket

x-picket: &picket
  image: picket
  pull_policy: never
  environment:
    PICKET_MANAGERS: m1:6900,m2:6900,m3:6900
    PICKET_PEERS: m1=m1:6900,m2=m2:6900,m3=m3:6900
    PICKET_ADDR: n1:7000
    PICKET_DIR: /data/picket
    PICKET_CACHE: 256MiB
    PICKET_INSECURE: "true"

x-server: &server
  <<: *picket
  restart: on-failure
  stop_grace_period: 1m # On SIGTERM a node first leaves its chains.

services:
  m1:
    <<: *server
    command: manager --name m1 --listen 0.0.0.0:6900
    volumes: ["m1:/data"]
    ports: ["127.0.0.1:6902:6902"]
  m2:
    <<: *server
    command: manager --name m2 --listen 0.0.0.0:6900
    volumes: ["m2:/data"]
  m3:
    <<: *server
    command: manager --name m3 --listen 0.0.0.0:6900
    volumes: ["m3:/data"]
  n1:
    <<: *server
    command: node --name n1 --advertise n1 --listen 0.0.0.0:7000
    volumes: ["n1:/data"]
    ports: ["127.0.0.1:7000:7000"]
  n2:
    <<: *server
    command: node --name n2 --advertise n2 --listen 0.0.0.0:7000
    volumes: ["n2:/data"]
  n3:
    <<: *server
    command: node --name n3 --advertise n3 --listen 0.0.0.0:7000
    volumes: ["n3:/data"]
  n4:
    <<: *server
    command: node --name n4 --advertise n4 --listen 0.0.0.0:7000
    volumes: ["n4:/data"]
  n5:
    <<: *server
    command: node --name n5 --advertise n5 --listen 0.0.0.0:7000
    volumes: ["n5:/data"]

  # On `up` this creates the cluster, or finds that it exists. With `run` it gives any other command.
  picket:
    <<: *picket
    build: ..
    command: init --nodes 5

volumes: {m1: {}, m2: {}, m3: {}, n1: {}, n2: {}, n3: {}, n4: {}, n5: {}}
