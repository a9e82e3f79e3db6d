/**
 * The encoding of session tokens, which the client and the controller share. Not part of the API.
 */
package org.netquorum.client.wire;
