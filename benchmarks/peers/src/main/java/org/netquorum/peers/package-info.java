/** Measures etcd, ZooKeeper and netquorum on the same reservation workload. */
package org.netquorum.peers;
