/** Keeps the expected rules and meters of each owned switch, writes them and audits them. */
@NullMarked
package org.netquorum.southbound.rules;

import org.jspecify.annotations.NullMarked;
