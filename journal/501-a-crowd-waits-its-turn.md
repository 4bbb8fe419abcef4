# 501. A crowd waits its turn

Clients called a busy node silent, and sent each request again through the others. A node now names its crowd, and each needless ping doubles a client's patience, up to a millisecond for each client.
