package org.netquorum.topologyfile;

/** A position on Earth, in degrees. */
record Coordinates(double longitude, double latitude) {
  /** The propagation delay of optical fiber. */
  static final double MICROS_PER_KILOMETER = 5;

  private static final double EARTH_RADIUS_KILOMETERS = 6371;

  /** Returns the great-circle distance. StrictMath makes it identical on every platform. */
  double computeKilometers(Coordinates other) {
    double latitudeSine = StrictMath.sin(Math.toRadians(other.latitude - latitude) / 2);
    double longitudeSine = StrictMath.sin(Math.toRadians(other.longitude - longitude) / 2);
    double cosines =
        StrictMath.cos(Math.toRadians(latitude)) * StrictMath.cos(Math.toRadians(other.latitude));
    double haversine = latitudeSine * latitudeSine + cosines * longitudeSine * longitudeSine;
    return 2 * EARTH_RADIUS_KILOMETERS * StrictMath.asin(Math.min(1, Math.sqrt(haversine)));
  }
}
