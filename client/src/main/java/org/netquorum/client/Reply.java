package org.netquorum.client;

import java.net.URI;

/** A response and the URL of the controller that sent it. */
public record Reply<T>(T value, URI controllerUrl) {}
