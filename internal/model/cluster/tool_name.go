package cluster

// ToolName is the client name of a connection that is for VERDICT verbs alone.
// Even a full node tells it TOPOLOGY, so that it can check the cluster's name first.
const ToolName = "verdict-tool"
