# See "Kubernetes" in docs/run/deploy.md.
resources: [managers.yml, nodes.yml]
images:
  - {name: picket, newName: registry.example.com/picket, newTag: latest} # Put your own here.
