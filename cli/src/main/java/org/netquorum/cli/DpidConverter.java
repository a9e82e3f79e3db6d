package org.netquorum.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a decimal dpid. Open vSwitch prints one in hexadecimal, padded with zeros. */
final class DpidConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    if (text.matches("0+[1-9][0-9]+")) {
      throw new TypeConversionException(
          "'" + text + "' may be hexadecimal; state the dpid in decimal, without leading zeros");
    }
    return new UnsignedLongConverter().convert(text);
  }
}
