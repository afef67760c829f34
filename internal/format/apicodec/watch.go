package apicodec

// ClusterIDHeader is the gRPC header in which a node names its cluster when it receives a Watch.
const ClusterIDHeader = "forestamp-cluster-id"
